package main

import (
	"bufio"
	"context"
	"math"
	"net/http"
	"strconv"
	"strings"
	"time"
)

const scrapeTimeout = 800 * time.Millisecond

// metrics follows a node's series, by their names and labels as it prints them.
type metrics struct {
	url  string
	last map[string]float64
}

// changes gives the series that differ from the last reading, and none if the node does not answer.
func (m *metrics) changes(ctx context.Context) map[string]float64 {
	ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, m.url, nil)
	if err != nil {
		return nil
	}
	request.Header.Set("Accept-Encoding", "identity")
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	changed := map[string]float64{}
	for lines := bufio.NewScanner(response.Body); lines.Scan() && lines.Err() == nil; {
		line := lines.Text()
		space := strings.LastIndexByte(line, ' ')
		value, err := strconv.ParseFloat(line[space+1:], 64)
		if err != nil || space < 0 || line[0] == '#' || math.IsNaN(value) || math.IsInf(value, 0) {
			continue
		}
		if last, known := m.last[line[:space]]; !known || last != value {
			m.last[line[:space]], changed[line[:space]] = value, value
		}
	}
	return changed
}
