package endpoints

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/valyala/fasthttp"

	"syncset/internal/frontend"
	"syncset/internal/httpapi/apitest"
	"syncset/internal/httpapi/rest"
	"syncset/internal/metrics"
)

// refusedRoutes need a failed or additional process to succeed, so a definite refusal covers them.
var refusedRoutes = []string{"syncset.remove_node", "syncset.remove_controller", "syncset.accept_data_loss"}

// coverage counts the outcomes of each registered route.
type coverage struct {
	mutex  sync.Mutex
	routes []rest.Route
	counts map[*rest.Route]map[string]int
	// router runs no handler. It sets matchedRoute to the route that a process selects for the same request.
	router       *rest.Server
	matchedRoute *rest.Route
}

func newCoverage() *coverage {
	c := &coverage{
		routes: frontend.ListRoutes(frontend.Options{Backend: apitest.NewBackend(), Recorder: metrics.NewRecorder()}),
		counts: map[*rest.Route]map[string]int{},
	}
	for i := range c.routes {
		c.counts[&c.routes[i]] = map[string]int{}
	}
	c.router = rest.NewServer(rest.Options{
		Routes: c.routes, IsReady: func() bool { return true }, ObserveCall: func(call *rest.Call) { c.matchedRoute = call.Route },
		Authenticate: func(*fasthttp.RequestCtx, rest.Role) (rest.Principal, error) { return nil, errors.ErrUnsupported },
	})
	return c
}

func (c *coverage) recordResponse(method, path, outcome string) {
	var request fasthttp.RequestCtx
	request.Request.Header.SetMethod(method)
	request.Request.Header.SetRequestURI(path)
	defer request.ResetUserValues()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.matchedRoute = nil
	if c.router.HandleRequest(&request); c.matchedRoute != nil {
		c.counts[c.matchedRoute][outcome]++
	}
}

func (c *coverage) listMissingRoutes() (missing []string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for route, counts := range c.counts {
		if counts["200"]+counts["201"] == 0 && (len(counts) == 0 || !slices.Contains(refusedRoutes, route.Name)) {
			missing = append(missing, fmt.Sprint(route.Name, route.Methods, route.Paths))
		}
	}
	return missing
}

func (c *coverage) formatCounts() string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var text strings.Builder
	totalCount := 0
	for i := range c.routes {
		counts := c.counts[&c.routes[i]]
		fmt.Fprintf(&text, "%s: %v\n", c.routes[i].Name, counts)
		for count := range maps.Values(counts) {
			totalCount += count
		}
	}
	return fmt.Sprintf("%s%d responses from %d routes", &text, totalCount, len(c.routes))
}
