package frontend

import (
	"syncset/internal/httpapi"
	"syncset/internal/httpapi/rest"
)

// ListRoutes returns every route that a Server with these options serves.
func ListRoutes(options Options) []rest.Route {
	return httpapi.NewRoutes(buildAPIOptions(options))
}
