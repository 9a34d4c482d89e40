package rest

import "slices"

// DescribeChange adds slog attributes, which must contain no secret, to the log line of an administrative
// change. It also makes a request on a route of another role than RoleAdmin count as one.
func (c *Call) DescribeChange(attributes ...any) {
	c.changeAttributes = append(c.changeAttributes, attributes...)
}

// logChange logs a request that needs RoleAdmin and is not a read, whatever its result. It omits the body,
// undeclared parameters and the error's reason, each of which can contain a secret.
func (c *Call) logChange() {
	isChange := c.changeAttributes != nil || c.Route.Role == RoleAdmin && !c.HTTP.IsGet() && !c.HTTP.IsHead()
	if !isChange || !c.isAuthenticated {
		return
	}
	target, _ := splitRequestTarget(string(c.HTTP.Request.Header.RequestURI()))
	separator := "?"
	for _, parameter := range c.parameters {
		target, separator = target+separator+parameter.Name+"="+parameter.Value, "&"
	}
	c.Logger.Info("administrative change", slices.Concat([]any{
		"user", c.GetUserName(), "remote_address", c.HTTP.RemoteAddr().String(), "route", c.Route.Name,
		"method", getMethod(c.HTTP), "path", target, "status", c.HTTP.Response.StatusCode(),
	}, c.changeAttributes)...)
}
