package config

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"unicode"

	textunicode "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const maxSecretFileSize = 4096

// ReadSecretFile is ReadSecret for the file at path.
func ReadSecretFile(path string) (string, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	return ReadSecret(file)
}

// ReadSecret returns the only line of input that is not blank. The input is UTF-8, or UTF-16 with a byte-order
// mark. An error never quotes the input.
func ReadSecret(input io.Reader) (string, error) {
	decoded := transform.NewReader(input, textunicode.BOMOverride(textunicode.UTF8.NewDecoder()))
	content, err := io.ReadAll(io.LimitReader(decoded, maxSecretFileSize+1))
	if err != nil {
		return "", err
	}
	if len(content) > maxSecretFileSize {
		return "", fmt.Errorf("the file has more than %d bytes, expected one line with the secret", maxSecretFileSize)
	}
	var lines []string
	for line := range strings.FieldsFuncSeq(string(content), func(character rune) bool { return character == '\r' || character == '\n' }) {
		trimmed := strings.TrimSpace(line)
		if trimmed == "" {
			continue
		}
		if err := ValidateSecret(trimmed); err != nil {
			return "", fmt.Errorf("%w; save the file as UTF-8, with only the secret in it", err)
		}
		lines = append(lines, line)
	}
	switch {
	case len(lines) != 1:
		return "", fmt.Errorf("the file has %d lines with text, expected 1", len(lines))
	case lines[0] != strings.TrimSpace(lines[0]):
		return "", errors.New("the secret starts or ends with white space; remove that from the file")
	}
	return lines[0], nil
}

// ValidateSecret refuses the characters that a wrong encoding or a paste leaves in a secret, and that its user
// would not enter again.
func ValidateSecret(secret string) error {
	for _, character := range secret {
		if character == unicode.ReplacementChar {
			return errors.New("the secret is not valid UTF-8")
		}
		if unicode.In(character, unicode.Cc, unicode.Cf) {
			return fmt.Errorf("the secret contains the invisible character %U", character)
		}
	}
	return nil
}
