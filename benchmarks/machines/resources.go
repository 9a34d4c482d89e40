package main

import (
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/tidwall/gjson"
)

// writeResources writes each counter's mean for the median and the highest machine of each role, and its highest sample.
func writeResources(output io.Writer, machineSamples, nodeSamples, gatewaySamples []record) {
	series := map[string]map[string][]float64{} // by counter and machine
	addValue := func(counter, machineName string, value float64) {
		if series[counter] == nil {
			series[counter] = map[string][]float64{}
		}
		series[counter][machineName] = append(series[counter][machineName], value)
	}
	for _, sample := range machineSamples {
		values, role := sample.Get("values").Map(), "repository"
		for _, candidate := range []string{"controller", "gateway", "node"} {
			if values[candidate+"_cores"].Exists() {
				role = candidate
			}
		}
		for name, value := range values {
			addValue(role+" "+name, sample.machineName, value.Num)
		}
	}
	for _, sample := range nodeSamples {
		for _, name := range []string{"stored", "disk_free", "resident_memory"} {
			addValue("node "+name+"_gb", sample.machineName, sample.Get("values."+name+"_bytes").Num/1e9)
		}
	}
	addDurations := func(counter string, samples []record, metricFormat string) {
		previousSamples := map[string]record{}
		for _, sample := range samples {
			previous, exists := previousSamples[sample.machineName]
			getIncrease := func(suffix string) float64 {
				path := "values." + gjson.Escape(fmt.Sprintf(metricFormat, suffix))
				return sample.Get(path).Num - previous.Get(path).Num
			}
			if count := getIncrease("count"); exists && count > 0 {
				addValue(counter+"s", sample.machineName, count/sample.time.Sub(previous.time).Seconds())
				addValue(counter+"_ms", sample.machineName, 1000*getIncrease("sum")/count)
			}
			previousSamples[sample.machineName] = sample
		}
	}
	addDurations("node sync", nodeSamples, "fsync_duration_seconds_%s")
	addDurations("gateway write", gatewaySamples, `request_duration_seconds_%s{kind="write"}`)
	addDurations("gateway read", gatewaySamples, `request_duration_seconds_%s{kind="read"}`)
	fmt.Fprint(output, "\nResource\tmedian machine\thighest machine\t\thighest sample\n")
	for _, counter := range slices.Sorted(maps.Keys(series)) {
		names := slices.Sorted(maps.Keys(series[counter]))
		means, peaks := make([]float64, len(names)), make([]float64, len(names))
		for index, name := range names {
			for _, value := range series[counter][name] {
				means[index], peaks[index] = means[index]+value/float64(len(series[counter][name])), max(peaks[index], value)
			}
		}
		if highestMean, peak := slices.Max(means), slices.Max(peaks); peak > 0 {
			fmt.Fprintf(output, "  %s\t%.2f\t%.2f\t%s\t%.2f\t%s\n", counter, getMedian(means), highestMean, names[slices.Index(means, highestMean)], peak, names[slices.Index(peaks, peak)])
		}
	}
}
