package main

import "strings"

// A route is a call's gRPC method and its path in the JSON gateway.
type route struct{ method, path string }

// routeOf finds the call that a label begins with.
func routeOf(label string) route {
	name, _, _ := strings.Cut(label, ",")
	for service, paths := range services {
		if path, found := paths[name]; found {
			return route{"/" + service + "/" + name, path}
		}
	}
	panic("no call is named " + name)
}

var services = map[string]map[string]string{
	"etcdserverpb.KV": {
		"Range":       "kv/range",
		"RangeStream": "",
		"Put":         "kv/put",
		"DeleteRange": "kv/deleterange",
		"Txn":         "kv/txn",
		"Compact":     "kv/compaction",
	},
	"etcdserverpb.Watch": {
		"Watch": "watch",
	},
	"etcdserverpb.Lease": {
		"LeaseGrant":      "lease/grant",
		"LeaseRevoke":     "lease/revoke",
		"LeaseKeepAlive":  "lease/keepalive",
		"LeaseTimeToLive": "lease/timetolive",
		"LeaseLeases":     "lease/leases",
	},
	"v3lockpb.Lock": {
		"Lock":   "lock/lock",
		"Unlock": "lock/unlock",
	},
	"v3electionpb.Election": {
		"Campaign": "election/campaign",
		"Proclaim": "election/proclaim",
		"Leader":   "election/leader",
		"Observe":  "election/observe",
		"Resign":   "election/resign",
	},
	"etcdserverpb.Cluster": {
		"MemberAdd":    "cluster/member/add",
		"MemberRemove": "cluster/member/remove",
		"MemberUpdate": "cluster/member/update",
		"MemberList":   "cluster/member/list",
	},
	"etcdserverpb.Maintenance": {
		"Alarm":      "maintenance/alarm",
		"Status":     "maintenance/status",
		"Defragment": "maintenance/defragment",
		"Hash":       "maintenance/hash",
		"HashKV":     "maintenance/hashkv",
		"Snapshot":   "maintenance/snapshot",
	},
	"etcdserverpb.Auth": {
		"AuthEnable":           "auth/enable",
		"AuthDisable":          "auth/disable",
		"AuthStatus":           "auth/status",
		"Authenticate":         "auth/authenticate",
		"UserAdd":              "auth/user/add",
		"UserGet":              "auth/user/get",
		"UserList":             "auth/user/list",
		"UserDelete":           "auth/user/delete",
		"UserChangePassword":   "auth/user/changepw",
		"UserGrantRole":        "auth/user/grant",
		"UserRevokeRole":       "auth/user/revoke",
		"RoleAdd":              "auth/role/add",
		"RoleGet":              "auth/role/get",
		"RoleList":             "auth/role/list",
		"RoleDelete":           "auth/role/delete",
		"RoleGrantPermission":  "auth/role/grant",
		"RoleRevokePermission": "auth/role/revoke",
	},
}
