package indices

import (
	"cmp"

	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/catalog"
	"syncset/internal/httpapi/rest"
)

func (h *handlers) handleGetClusterSettings(call *rest.Call) error {
	state, err := h.catalog.GetRequestedState(call)
	if err != nil {
		return err
	}
	response := map[string]any{"persistent": formatSettings(call, state.GetPublicSettings()), "transient": struct{}{}}
	if call.GetBool("include_defaults", false) {
		defaults := catalog.Settings{}
		for _, name := range []string{catalog.SettingAutoCreateIndex, catalog.SettingDestructiveRequiresName} {
			if state.Settings[name] == "" {
				defaults[name] = "true"
			}
		}
		response["defaults"] = formatSettings(call, defaults)
	}
	return cmp.Or(call.GetParameterError(), call.WriteJSON(response))
}

func validateClusterSetting(name, value string) error {
	switch {
	case name == catalog.SettingAutoCreateIndex:
		return catalog.ValidateAutoCreateRule(value)
	case name != catalog.SettingDestructiveRequiresName:
		return rest.NewUnsupportedError("cluster setting [%s]", name)
	case value != "true" && value != "false" && value != "":
		return rest.NewArgumentError("setting [%s] is [%s], expected [true] or [false]", name, value)
	}
	return nil
}

func (h *handlers) handlePutClusterSettings(call *rest.Call) error {
	body, err := call.ParseBody()
	if err != nil {
		return err
	}
	var changes catalog.Settings
	for key, value := range body.ForEach {
		settings, err := catalog.FlattenSettings(value)
		switch {
		case err != nil:
			return err
		case key.Str == "persistent":
			changes = settings
		case key.Str != "transient" || len(settings) > 0:
			return rest.NewUnsupportedError("[%s], or any kind of cluster settings but [persistent],", key.Str)
		}
	}
	if len(changes) == 0 {
		return rest.NewValidationError("no settings to update")
	}
	for name, value := range changes {
		if err := validateClusterSetting(name, value); err != nil {
			return err
		}
	}
	call.DescribeChange("settings", changes)
	response := map[string]any{"acknowledged": true, "persistent": formatSettings(call, changes), "transient": struct{}{}}
	if err := call.GetParameterError(); err != nil {
		return err
	}
	if _, err := h.catalog.RefreshState(call.GetDeadline()); err != nil {
		return err
	}
	err = h.catalog.SendChange(call, &protocol.AdminRequest{
		Operation: &protocol.AdminRequest_PutClusterSettings{PutClusterSettings: &protocol.ClusterSettings{Values: changes}},
	})
	return cmp.Or(err, call.WriteJSON(response))
}
