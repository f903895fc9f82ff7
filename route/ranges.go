package route

import "sort"

// In this file, every list of ranges is sorted, and its ranges do not overlap. No function modifies its arguments.

// Covered reports whether a single one of ranges includes all of slots.
func Covered(ranges []Range, slots Range) bool {
	i := firstReaching(ranges, slots.First)
	return i < len(ranges) && ranges[i].Covers(slots)
}

// Touched reports whether any of ranges overlaps slots.
func Touched(ranges []Range, slots Range) bool {
	i := firstReaching(ranges, slots.First)
	return i < len(ranges) && ranges[i].Overlaps(slots)
}

func firstReaching(ranges []Range, s Slot) int {
	return sort.Search(len(ranges), func(i int) bool { return ranges[i].Last >= s })
}

// Common returns the slots that are in both of two lists.
func Common(a, b []Range) (both []Range) {
	for len(a) > 0 && len(b) > 0 {
		if a[0].Overlaps(b[0]) {
			both = append(both, Range{max(a[0].First, b[0].First), min(a[0].Last, b[0].Last)})
		}
		if a[0].Last < b[0].Last {
			a = a[1:]
		} else {
			b = b[1:]
		}
	}
	return both
}

// Minus returns the slots that are in a and not in b.
func Minus(a, b []Range) []Range { return Common(a, complement(b)) }

// Union returns the slots that are in either of two lists. Ranges that touch are joined.
func Union(a, b []Range) []Range { return complement(Minus(complement(a), b)) }

func complement(ranges []Range) (gaps []Range) {
	next := Slot(0)
	for _, r := range ranges {
		if r.First > next {
			gaps = append(gaps, Range{next, r.First - 1})
		}
		next = r.Last + 1
	}
	if next < Slots {
		gaps = append(gaps, Range{next, Slots - 1})
	}
	return gaps
}
