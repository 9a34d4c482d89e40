package config

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/pflag"
	"go.yaml.in/yaml/v3"
)

// FileFlagName is the flag that names the configuration file.
const FileFlagName = "config"

const commandLineOnlyAnnotation = "syncset_command_line_only"

// MarkCommandLineOnly makes ApplySources ignore the flag's environment variable and its key in the file.
func MarkCommandLineOnly(flag *pflag.Flag) {
	if flag.Annotations == nil {
		flag.Annotations = map[string][]string{}
	}
	flag.Annotations[commandLineOnlyAnnotation] = []string{"true"}
	flag.Usage += "; never taken from the environment or --" + FileFlagName
}

func acceptsValue(flag *pflag.Flag) bool {
	return !flag.Changed && flag.Annotations[commandLineOnlyAnnotation] == nil
}

func getVariableName(flagName string) string {
	return "SYNCSET_" + strings.ToUpper(strings.ReplaceAll(flagName, "-", "_"))
}

// IgnoreVariables removes the flags' variables from the environment.
func IgnoreVariables(flagNames ...string) {
	for _, name := range flagNames {
		_ = os.Unsetenv(getVariableName(name)) // It cannot fail on Unix.
	}
}

// ApplySources sets each flag that the command line left unset: from its SYNCSET_* environment
// variable, or else from the YAML file that the flag FileFlagName names. It removes the variables of
// all flags from the environment, because a child process would give them another meaning.
func ApplySources(flags *pflag.FlagSet) error {
	defer flags.VisitAll(func(flag *pflag.Flag) { IgnoreVariables(flag.Name) })
	return applyVariablesAndFile(flags)
}

// ApplySourcesToFlag sets only the flags name and FileFlagName. It precedes ApplySources, and removes no variable.
func ApplySourcesToFlag(flags *pflag.FlagSet, name string) error {
	selected := pflag.NewFlagSet(name, pflag.ContinueOnError)
	flags.VisitAll(func(flag *pflag.Flag) {
		if flag.Name != name && flag.Name != FileFlagName {
			flag = &pflag.Flag{Name: flag.Name, Changed: true} // Its key in the file is valid, and is skipped.
		}
		selected.AddFlag(flag)
	})
	return applyVariablesAndFile(selected)
}

func applyVariablesAndFile(flags *pflag.FlagSet) error {
	var failures []error
	flags.VisitAll(func(flag *pflag.Flag) {
		name := getVariableName(flag.Name)
		if value := os.Getenv(name); value != "" && acceptsValue(flag) {
			if err := flags.Set(flag.Name, value); err != nil {
				failures = append(failures, fmt.Errorf("environment variable %s: %w", name, err))
			}
		}
	})
	path, err := flags.GetString(FileFlagName)
	if err = errors.Join(append(failures, err)...); err != nil || path == "" {
		return err
	}
	file, err := os.Open(path)
	if err == nil {
		defer file.Close()
		err = applyFile(flags, file)
	}
	if err != nil {
		return fmt.Errorf("--%s %s: %w", FileFlagName, path, err)
	}
	return nil
}

// HasExternalValue reports whether a command that is started with arguments would take the flag flagName from its
// environment variable or from its file. That command reports an invalid file.
func HasExternalValue(arguments []string, flagName string) bool {
	flags := pflag.NewFlagSet("", pflag.ContinueOnError)
	flags.ParseErrorsAllowlist.UnknownFlags = true
	path := flags.String(FileFlagName, os.Getenv(getVariableName(FileFlagName)), "")
	_ = flags.Parse(arguments)
	content, _ := os.ReadFile(*path)
	var settings map[string]any
	_ = yaml.Unmarshal(content, &settings)
	return settings[flagName] != nil || os.Getenv(getVariableName(flagName)) != ""
}

func applyFile(flags *pflag.FlagSet, reader io.Reader) error {
	var document yaml.Node
	decoder := yaml.NewDecoder(reader)
	if err := decoder.Decode(&document); errors.Is(err, io.EOF) {
		return nil
	} else if err != nil {
		return err
	}
	mapping := document.Content[0]
	if mapping.Kind != yaml.MappingNode || !errors.Is(decoder.Decode(&yaml.Node{}), io.EOF) {
		return errors.New("expected one YAML mapping from flag names to values")
	}
	isSeen := map[string]bool{}
	for i := 0; i < len(mapping.Content); i += 2 {
		key, value := mapping.Content[i], mapping.Content[i+1]
		err := applySetting(flags, key.Value, value)
		if isSeen[key.Value] {
			err = errors.New("it is set twice")
		}
		if err != nil {
			return fmt.Errorf("line %d: setting %q: %w", key.Line, key.Value, err)
		}
		isSeen[key.Value] = true
	}
	return nil
}

func applySetting(flags *pflag.FlagSet, name string, value *yaml.Node) error {
	flag := flags.Lookup(name)
	if flag == nil || name == FileFlagName {
		return errors.New("this command has no such setting; --help lists them")
	}
	if !acceptsValue(flag) {
		return nil
	}
	elements := []*yaml.Node{value}
	if _, isList := flag.Value.(pflag.SliceValue); isList && value.Kind == yaml.SequenceNode {
		elements = value.Content
	}
	for _, element := range elements {
		if element.Kind != yaml.ScalarNode || element.Tag == "!!null" {
			return fmt.Errorf("expected a value of type %s", flag.Value.Type())
		}
		if err := flags.Set(name, element.Value); err != nil {
			return err
		}
	}
	return nil
}
