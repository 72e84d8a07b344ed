package conn

import (
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

func TestAResetStreamMayHaveBeenApplied(t *testing.T) {
	for reset, code := range map[string]codes.Code{"ENHANCE_YOUR_CALM": codes.ResourceExhausted, "INADEQUATE_SECURITY": codes.PermissionDenied} {
		if !classify(status.Error(code, "stream terminated by RST_STREAM with error code: "+reset), nil).mayBeApplied() {
			t.Error(reset, "counts as not applied")
		}
		if classify(status.Error(code, "the node's own answer"), nil).mayBeApplied() {
			t.Error(code, "counts as perhaps applied")
		}
	}
}
