package monitoring

import "syncset/internal/httpapi/rest"

// CompatibleVersion is the OpenSearch version whose API is served.
const CompatibleVersion = compatibleVersion

// TableParameters are the query parameters of WriteTable.
var TableParameters = []string{"format", "h", "s", "v", "help", "bytes", "time"}

// WriteTable answers a _cat request of another package. parseColumns describes columnList, and row the cells.
func WriteTable(call *rest.Call, columnList string, cells [][]any) error {
	rows := make([]row, len(cells))
	for i := range cells {
		rows[i] = cells[i]
	}
	return writeTable(call, parseColumns(columnList), rows)
}
