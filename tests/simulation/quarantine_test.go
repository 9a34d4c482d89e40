package simulation

import "cmp"

func init() {
	scenarioCommands["show-quarantine"] = forEachMachine((*scenario).showQuarantine)
}

func (s *scenario) showQuarantine(m *machine) {
	description := ""
	for _, saved := range s.nodes[m.index].disk.quarantine {
		description += " " + classNames[saved.Class] + " from " + saved.First.String()
	}
	s.printLine("%s:%s", m.name, cmp.Or(description, " nothing"))
}
