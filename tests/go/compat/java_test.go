//go:build thirdparty

package compat

import (
	"context"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewater/tests/internal/cluster"
)

// requireDocumented checks that a file has the first block of a language in docs/java.md.
func requireDocumented(t *testing.T, language, path string) {
	words := func(path string) string {
		text, err := os.ReadFile("../../../" + path)
		require.NoError(t, err)
		return strings.Join(strings.Fields(string(text)), " ")
	}
	block := regexp.MustCompile("```" + language + " (.+?) ```").FindStringSubmatch(words("docs/java.md"))
	require.NotNil(t, block)
	require.Contains(t, words(path), block[1])
}

func TestJavaDocumentedExample(t *testing.T) {
	t.Parallel()
	requireDocumented(t, "xml", "java/examples/pom.xml")
	requireDocumented(t, "java", "java/examples/src/main/java/example/Hello.java")

	ctx, cancel := context.WithTimeout(t.Context(), 2*patience)
	t.Cleanup(cancel)
	r := &rig{t: t, ctx: ctx}
	dev := r.start(r.command(os.Getenv(cluster.BinaryEnv), "dev", "--port=0"))
	endpoints, isFound := "", false
	for !isFound {
		endpoints, isFound = strings.CutPrefix(dev.line(), "export TIDEWATER_ENDPOINTS=")
	}
	output := r.output(r.command("java", "--class-path", javaClassPath(), "example.Hello", endpoints))
	require.Contains(t, output, "peers [10.0.0.7:8080]")
	require.Contains(t, output, "settled 3 with token")
	settled, err := r.dial(strings.Split(endpoints, ",")...).Get(ctx, "/settled")
	require.NoError(t, err)
	require.Equal(t, "batch 3", string(settled.Kvs[0].Value))
}
