package main

import (
	"fmt"
	"io"
	"slices"
	"strings"
)

// maxRememberedReasonCount bounds the memory for reasons that name an id, and therefore rarely repeat.
const maxRememberedReasonCount = 10_000

// rejectionPrinter prints each reason for the rejection of a line once, and the other lines with that reason at the end.
type rejectionPrinter struct {
	output io.Writer
	// reasons is in the order of printing. repetitions has all line numbers of each.
	reasons     []string
	repetitions map[string][]int
}

func (p *rejectionPrinter) printRejection(lineNumber int, err error) {
	reason := err.Error()
	if lineNumbers, isRepeated := p.repetitions[reason]; isRepeated {
		p.repetitions[reason] = append(lineNumbers, lineNumber)
		return
	}
	fmt.Fprintf(p.output, "line %d: %s\n", lineNumber, reason)
	if p.repetitions == nil {
		p.repetitions = map[string][]int{}
	}
	if len(p.reasons) < maxRememberedReasonCount {
		p.reasons, p.repetitions[reason] = append(p.reasons, reason), []int{lineNumber}
	}
}

func (p *rejectionPrinter) printRepetitions() {
	for _, reason := range p.reasons {
		if lineNumbers := p.repetitions[reason]; len(lineNumbers) > 1 {
			fmt.Fprintf(p.output, "lines with the same error as line %d: %s\n", lineNumbers[0], formatRanges(lineNumbers[1:]))
		}
	}
}

// formatRanges sorts numbers, and returns a text such as "2-5, 9".
func formatRanges(numbers []int) string {
	slices.Sort(numbers)
	var ranges []string
	start := 0
	for end, number := range numbers {
		if end+1 < len(numbers) && numbers[end+1] == number+1 {
			continue
		}
		text := fmt.Sprint(number)
		if start < end {
			text = fmt.Sprint(numbers[start], "-", number)
		}
		ranges, start = append(ranges, text), end+1
	}
	return strings.Join(ranges, ", ")
}
