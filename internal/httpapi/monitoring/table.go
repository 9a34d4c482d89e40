package monitoring

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"

	"syncset/internal/httpapi/catalog"
	"syncset/internal/httpapi/jsonvalue"
	"syncset/internal/httpapi/rest"
)

// column describes one column of a _cat table.
type column struct {
	// names has the heading, then its aliases.
	names []string
	// isOptional is set if the column appears only when the h parameter selects it.
	isOptional bool
}

// parseColumns parses a space-separated list of heading|alias|..., with a leading ? if optional.
func parseColumns(list string) (columns []column) {
	for field := range strings.FieldsSeq(list) {
		names, isOptional := strings.CutPrefix(field, "?")
		columns = append(columns, column{strings.Split(names, "|"), isOptional})
	}
	return columns
}

// row has one cell per column: nil, a string, a bool, a non-negative integer or a byteSize.
type row = []any

type byteSize uint64

var byteUnits = []string{"b", "kb", "mb", "gb", "tb", "pb"}

// formatCell gives a byteSize in byteUnit, or in the largest fitting unit if that is empty.
func formatCell(cell any, byteUnit string) string {
	size, isSize := cell.(byteSize)
	switch {
	case cell == nil:
		return ""
	case !isSize:
		return fmt.Sprint(cell)
	case byteUnit != "":
		return strconv.FormatUint(uint64(size)>>(10*slices.Index(byteUnits, byteUnit)), 10)
	}
	value, exponent := float64(size), 0
	for ; value >= 1024 && exponent < len(byteUnits)-1; exponent++ {
		value /= 1024
	}
	return strings.TrimSuffix(strconv.FormatFloat(value, 'f', 1, 64), ".0") + byteUnits[exponent]
}

func compareCells(left, right any) int {
	leftText, rightText := formatCell(left, "b"), formatCell(right, "b")
	if _, isText := left.(string); isText {
		return strings.Compare(leftText, rightText)
	}
	return cmp.Or(cmp.Compare(len(leftText), len(rightText)), strings.Compare(leftText, rightText))
}

// selectedColumn is a column under the heading that the client used.
type selectedColumn struct {
	heading string
	index   int
}

func findColumns(columns []column, pattern string) (selected []selectedColumn, err error) {
	for index, candidate := range columns {
		if slices.Contains(candidate.names, pattern) {
			return []selectedColumn{{pattern, index}}, nil
		}
		if catalog.MatchPattern(pattern, candidate.names[0]) || (pattern == "" && !candidate.isOptional) {
			selected = append(selected, selectedColumn{candidate.names[0], index})
		}
	}
	if selected == nil {
		return nil, rest.NewUnsupportedError("column [%s]", pattern)
	}
	return selected, nil
}

func sortRows(columns []column, rows []row, sortKeys []string) error {
	for _, sortKey := range slices.Backward(sortKeys) {
		name, isDescending := strings.CutSuffix(strings.TrimSuffix(sortKey, ":asc"), ":desc")
		selected, err := findColumns(columns, name)
		if err != nil {
			return err
		}
		slices.SortStableFunc(rows, func(left, right row) int {
			if isDescending {
				left, right = right, left
			}
			return compareCells(left[selected[0].index], right[selected[0].index])
		})
	}
	return nil
}

// TableParameters are the query parameters of WriteTable.
var TableParameters = []string{"format", "h", "s", "v", "help", "bytes", "time"}

// WriteTable applies the parameters help, h, s, bytes, v and format.
// parseColumns describes columnList.
func WriteTable(call *rest.Call, columnList string, rows []row) error {
	columns := parseColumns(columnList)
	byteUnit, format := call.GetChoice("bytes", byteUnits...), call.GetChoice("format", "json", "text", "txt")
	hasHeading, isHelp := call.GetBool("v", false), call.GetBool("help", false)
	if len(call.GetList("h"))+len(call.GetList("s")) > 2*len(columns) {
		return rest.NewArgumentError("parameters [h] and [s] name more than %d columns together", 2*len(columns))
	}
	if err := cmp.Or(call.GetParameterError(), sortRows(columns, rows, call.GetList("s"))); err != nil {
		return err
	}
	var selected []selectedColumn
	for pattern := range strings.SplitSeq(strings.Join(call.GetList("h"), ","), ",") {
		matches, err := findColumns(columns, pattern)
		if err != nil {
			return err
		}
		selected = append(selected, matches...)
	}
	if !isHelp && (format == "json" || (format == "" && bytes.HasPrefix(call.HTTP.Request.Header.Peek("Accept"), []byte("application/json")))) {
		call.Output = appendJSONTable(call.Output, selected, rows, byteUnit)
		return nil
	}

	output := bytes.NewBuffer(call.Output)
	writer := tabwriter.NewWriter(output, 0, 0, 1, ' ', 0)
	writeLine := func(getText func(selectedColumn) string) {
		texts := make([]string, len(selected))
		for i, column := range selected {
			texts[i] = getText(column)
		}
		fmt.Fprintln(writer, strings.Join(texts, "\t"))
	}
	if isHelp {
		for _, column := range columns {
			fmt.Fprintf(writer, "%s\t| %s\n", column.names[0], strings.Join(column.names[1:], ","))
		}
		rows = nil
	} else if hasHeading {
		writeLine(func(column selectedColumn) string { return column.heading })
	}
	for _, cells := range rows {
		writeLine(func(column selectedColumn) string { return formatCell(cells[column.index], byteUnit) })
	}
	err := writer.Flush()
	call.Output, call.ContentType = output.Bytes(), "text/plain; charset=UTF-8"
	return err
}

func appendJSONTable(output []byte, selected []selectedColumn, rows []row, byteUnit string) []byte {
	output = append(output, '[')
	for _, cells := range rows {
		output = append(jsonvalue.AppendSeparator(output), '{')
		for _, column := range selected {
			if output = jsonvalue.AppendString(jsonvalue.AppendSeparator(output), "", column.heading); cells[column.index] == nil {
				output = append(output, ":null"...)
			} else {
				output = jsonvalue.AppendString(output, ":", formatCell(cells[column.index], byteUnit))
			}
		}
		output = append(output, '}')
	}
	return append(output, ']')
}
