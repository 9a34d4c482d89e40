package jsonvalue

import (
	"regexp/syntax"
	"slices"
)

// pathMatcher runs a filter's automaton one name at a time. Package regexp cannot resume a match, so it would
// scan the path of a parent again for each of its members.
type pathMatcher struct {
	program   *syntax.Prog
	separator rune
	deadline  *Deadline
	// states[depth] has the instructions that are active after the first depth names of the current path.
	states [][]uint32
	buffer []uint32
	// visitedSteps has the last step at which each instruction was added.
	visitedSteps []uint64
	step         uint64
}

func newPathMatcher(program *syntax.Prog, separator byte, deadline *Deadline) pathMatcher {
	if program == nil {
		return pathMatcher{}
	}
	m := pathMatcher{program: program, separator: rune(separator), deadline: deadline, visitedSteps: make([]uint64, len(program.Inst)), step: 1}
	m.states = [][]uint32{m.appendReachable(nil, uint32(program.Start))}
	return m
}

// appendReachable appends the instructions that index reaches without consuming a character.
func (m *pathMatcher) appendReachable(active []uint32, index uint32) []uint32 {
	if m.visitedSteps[index] == m.step {
		return active
	}
	m.visitedSteps[index] = m.step
	switch instruction := &m.program.Inst[index]; instruction.Op {
	case syntax.InstAlt:
		return m.appendReachable(m.appendReachable(active, instruction.Out), instruction.Arg)
	case syntax.InstNop:
		return m.appendReachable(active, instruction.Out)
	default:
		return append(active, index)
	}
}

// consumeCharacter overwrites active with the instructions that follow character.
func (m *pathMatcher) consumeCharacter(active []uint32, character rune) []uint32 {
	if !m.deadline.allowSteps(len(active)) {
		return active[:0]
	}
	m.step++
	m.buffer = m.buffer[:0]
	for _, index := range active {
		if instruction := &m.program.Inst[index]; instruction.MatchRune(character) {
			m.buffer = m.appendReachable(m.buffer, instruction.Out)
		}
	}
	return append(active[:0], m.buffer...)
}

func (m *pathMatcher) hasMatch(active []uint32) bool {
	return slices.ContainsFunc(active, func(index uint32) bool { return m.program.Inst[index].Op == syntax.InstMatch })
}

// matchName appends name to the first depth names of the current path, and reports whether the path or a prefix
// that ends before a separator matches. After a match, it must not be called for the members under name.
func (m *pathMatcher) matchName(depth int, name string) bool {
	if len(m.states) == depth+1 {
		m.states = append(m.states, nil)
	}
	active := &m.states[depth+1]
	*active = append((*active)[:0], m.states[depth]...)
	for _, character := range name {
		if len(*active) == 0 {
			return false
		}
		if character == m.separator && m.hasMatch(*active) {
			return true
		}
		*active = m.consumeCharacter(*active, character)
	}
	isMatch := m.hasMatch(*active)
	*active = m.consumeCharacter(*active, m.separator)
	return isMatch
}
