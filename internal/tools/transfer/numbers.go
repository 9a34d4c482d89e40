package transfer

import (
	"errors"
	"math/big"
	"strings"
)

const (
	// maxExactFloatBitCount is the size of the integers that a float64 always holds exactly.
	maxExactFloatBitCount = 53
	// maxNumberLength and maxExponentLength bound the work of formatInteger. The latter includes the sign.
	maxNumberLength   = 1024
	maxExponentLength = 4
)

// formatInteger returns the decimal digits of a JSON number whose value is an integer. Many programs write 1001 as 1001.0.
// The error says what was expected instead.
func formatInteger(number string) (string, error) {
	if !strings.ContainsAny(number, ".eE") && number != "-0" {
		return number, nil
	}
	_, exponent, hasExponent := strings.Cut(strings.ToLower(number), "e")
	if len(number) > maxNumberLength || len(exponent) > maxExponentLength {
		return "", errors.New("a shorter integer")
	}
	switch value, isValid := new(big.Rat).SetString(number); {
	case !isValid || !value.IsInt():
		return "", errors.New("an integer")
	case hasExponent && value.Num().BitLen() > maxExactFloatBitCount:
		return "", errors.New("all digits of an integer, because a floating-point number of this size may have been rounded")
	default:
		return value.Num().String(), nil
	}
}
