package main

import (
	"encoding/json"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"strings"
)

func (r row) getScore(m measurement) float64 {
	if r.isLatency {
		return m.P99MS
	}
	return *m.OperationsPerCPUSecond
}

// computeRatios returns, for each round in which ownName and one of r.peerNames ran, how many times
// better its score is than the best of theirs.
func (c *comparison) computeRatios(r row, ownName string) (ratios []float64) {
	for _, own := range c.selectMeasurements(r, ownName) {
		ratio := math.Inf(1)
		for _, peer := range c.Measurements {
			if peer.Row != r.name || peer.Round != own.Round || !slices.Contains(r.peerNames, peer.System) {
				continue
			}
			if r.isLatency {
				ratio = min(ratio, r.getScore(peer)/r.getScore(own))
			} else {
				ratio = min(ratio, r.getScore(own)/r.getScore(peer))
			}
		}
		if !math.IsInf(ratio, 1) {
			ratios = append(ratios, ratio)
		}
	}
	return ratios
}

func (c *comparison) selectMeasurements(r row, systemName string) []measurement {
	return slices.DeleteFunc(slices.Clone(c.Measurements), func(m measurement) bool { return m.Row != r.name || m.System != systemName })
}

// judgeRatios judges the worst round.
func (r row) judgeRatios(ratios []float64) string {
	switch {
	case len(ratios) == 0:
		return "not compared"
	case slices.Min(ratios) >= r.aimRatio:
		return "aim met"
	case slices.Min(ratios) >= r.requiredRatio:
		return "met"
	}
	return "missed"
}

func formatList[Element any](elements []Element, format string, getValue func(Element) float64) string {
	texts := make([]string, len(elements))
	for index, element := range elements {
		texts[index] = fmt.Sprintf(format, getValue(element))
	}
	return strings.Join(texts, ", ")
}

// formatRatios rounds down, so that a missed target never looks met.
func formatRatios(ratios []float64) string {
	return formatList(ratios, "%.2fx", func(ratio float64) float64 { return math.Floor(ratio*100) / 100 })
}

// writeTable writes Markdown with every round's figure.
func (c *comparison) writeTable(output io.Writer) {
	writeCells := func(cells ...string) { fmt.Fprintf(output, "| %s |\n", strings.Join(cells, " | ")) }
	writeHeader := func(cells ...string) {
		fmt.Fprintln(output)
		writeCells(cells...)
		writeCells(slices.Repeat([]string{"---"}, len(cells))...)
	}
	listCells := func(r row, title, format string, getValue func(measurement) float64) []string {
		cells := []string{title}
		for _, name := range c.systemNames {
			cells = append(cells, formatList(c.selectMeasurements(r, name), format, getValue))
		}
		return cells
	}
	fmt.Fprintf(output, "Servers on cores %s, %d rounds of %s, %d scans per bulk request.\n", c.serverCores, c.roundCount, c.duration, c.bulkSize)
	writeHeader(append([]string{"Per server CPU-second"}, c.systemNames...)...)
	for _, r := range rows {
		title, format := r.name, "%.0f"
		if r.isLatency {
			title, format = fmt.Sprintf("%s in ms at %.0f/s", r.name, c.LatencyRate), "%.1f"
		}
		writeCells(listCells(r, title, format, r.getScore)...)
	}
	writeHeader("Ratio", "To the best of", syncsetName, baselineName, "Required, aim", "Worst round")
	for _, r := range rows {
		ratios := c.computeRatios(r, syncsetName)
		writeCells(r.name, strings.Join(r.peerNames, ", "), formatRatios(ratios), formatRatios(c.computeRatios(r, baselineName)),
			fmt.Sprintf("%gx, %gx", r.requiredRatio, r.aimRatio), r.judgeRatios(ratios))
	}
	writeHeader(append([]string{"Per second (connections)"}, c.systemNames...)...)
	for _, r := range rows {
		if !r.isLatency {
			cells := listCells(r, r.name, "%.0f", func(m measurement) float64 { return m.Throughput })
			for index, name := range c.systemNames {
				if selected := c.selectMeasurements(r, name); len(selected) > 0 {
					cells[1+index] += fmt.Sprintf(" (%d)", selected[0].ConnectionCount)
				}
			}
			writeCells(cells...)
		}
	}
	if len(c.Fills) > 0 {
		writeHeader(fillColumns...)
	}
	for _, fill := range c.Fills {
		writeCells(fill.formatCells()...)
	}
}

func (c *comparison) writeMeasurements() error {
	if c.outputPath == "" {
		return nil
	}
	content, err := json.MarshalIndent(c.results, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(c.outputPath, append(content, '\n'), 0o644)
}
