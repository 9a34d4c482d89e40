package main

import (
	"errors"
	"strings"
	"testing"
)

func TestRepeatedRejectionIsPrintedOnceWithAllLineNumbers(t *testing.T) {
	var output strings.Builder
	printer := rejectionPrinter{output: &output}
	for _, lineNumber := range []int{1, 9, 2, 3, 4} {
		printer.printRejection(lineNumber, errors.New("repeated"))
	}
	printer.printRejection(5, errors.New("single"))
	printer.printRepetitions()
	if expected := "line 1: repeated\nline 5: single\nlines with the same error as line 1: 2-4, 9\n"; output.String() != expected {
		t.Errorf("the output is %q, expected %q", output.String(), expected)
	}
}
