package main

import (
	"fmt"
	"math"
	"os"
	"slices"
	"strconv"
	"strings"
)

// sample is one figure of one run.
type sample struct {
	system string
	groups int
	metric string
	value  float64
}

type results []sample

// line prints one cluster's samples, in the form that readResults reads.
func (r results) line() string {
	var b strings.Builder
	fmt.Fprintf(&b, "%s/%d", r[0].system, r[0].groups)
	for _, s := range r {
		fmt.Fprintf(&b, " %s=%s", s.metric, figure(s.value))
	}
	return b.String()
}

func readResults(path string) (all results, err error) {
	text, err := os.ReadFile(path)
	for line := range strings.Lines(string(text)) {
		words := strings.Fields(line)
		if len(words) < 2 || words[0] == "#" {
			continue
		}
		system, size, _ := strings.Cut(words[0], "/")
		for _, word := range words[1:] {
			s := sample{system: system}
			var value string
			s.metric, value, _ = strings.Cut(word, "=")
			if s.groups, err = strconv.Atoi(size); err == nil {
				s.value, err = strconv.ParseFloat(value, 64)
			}
			if err != nil {
				return nil, fmt.Errorf("%s: %q: %w", path, line, err)
			}
			all = append(all, s)
		}
	}
	return all, err
}

// runs returns every run's value of one figure, in rising order.
func (r results) runs(system string, groups int, metric string) (values []float64) {
	for _, s := range r {
		if s.system == system && s.groups == groups && s.metric == metric {
			values = append(values, s.value)
		}
	}
	slices.Sort(values)
	return values
}

// median is NaN for a figure that was not measured.
func (r results) median(system string, groups int, metric string) float64 {
	values := r.runs(system, groups, metric)
	if len(values) == 0 {
		return math.NaN()
	}
	return (values[len(values)/2] + values[(len(values)-1)/2]) / 2
}

// best returns the system with the best median among those that pick accepts.
func (r results) best(groups int, metric string, higher bool, pick func(system string) bool) (name string, value float64) {
	value = math.NaN()
	for _, s := range r {
		if s.groups != groups || s.metric != metric || !pick(s.system) {
			continue
		}
		if m := r.median(s.system, groups, metric); name == "" || (m > value) == higher {
			name, value = s.system, m
		}
	}
	return name, value
}

func isPeer(system string) bool {
	return !strings.HasPrefix(system, "afloat") && !strings.HasPrefix(system, floorName) && system != "machine"
}
