package upgrade

import (
	"bytes"
	"cmp"
	"encoding/json"
	"go/ast"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
)

const (
	modulePath = "github.com/lirawell/stillpoint"
	// peerFieldsPath has a line for each JSON field of each transport.Method. "?" marks a field that is omitted while it is zero.
	peerFieldsPath = "testdata/peer_fields.txt"
)

// A peer of an earlier release rejects a message with a field that it does not know, even if the value is zero.
func TestEveryFieldOfAPeerMessageIsListed(t *testing.T) {
	t.Parallel()
	listing, err := os.ReadFile(peerFieldsPath)
	if err != nil {
		t.Fatal(err)
	}
	expected, actual := strings.Split(strings.TrimSpace(string(listing)), "\n"), listPeerFields(t)
	for _, field := range actual {
		if !slices.Contains(expected, field) {
			t.Errorf("%s lacks a field. Omit it below the cluster version of its base.Feature, test that, and add the line:\n%s", peerFieldsPath, field)
		}
	}
	for _, field := range expected {
		if !slices.Contains(actual, field) {
			t.Errorf("a field of %s is gone. Delete its line only if no release from which an upgrade rolls sends it:\n%s", peerFieldsPath, field)
		}
	}
}

type listedPackage struct {
	ImportPath, Dir, Export string
	GoFiles                 []string
}

// listPeerFields type-checks the packages of the binary, and describes each transport.Method with a constant name.
func listPeerFields(t *testing.T) (fields []string) {
	output, err := exec.CommandContext(t.Context(), "go", "list", "-export", "-deps", "-json=ImportPath,Dir,Export,GoFiles", modulePath+"/cmd/stillpoint").Output()
	if err != nil {
		t.Fatalf("go list: %v", err)
	}
	packages := map[string]listedPackage{}
	for decoder := json.NewDecoder(bytes.NewReader(output)); decoder.More(); {
		var listed listedPackage
		if err := decoder.Decode(&listed); err != nil {
			t.Fatal(err)
		}
		packages[listed.ImportPath] = listed
	}
	fileSet := token.NewFileSet()
	config := types.Config{Importer: importer.ForCompiler(fileSet, "gc", func(path string) (io.ReadCloser, error) { return os.Open(packages[path].Export) })}
	config.Error = func(error) {} // Without it, Check stops at the first error.
	for path, listed := range packages {
		if !strings.HasPrefix(path, modulePath+"/") {
			continue
		}
		files := make([]*ast.File, len(listed.GoFiles))
		for index, name := range listed.GoFiles {
			if files[index], err = parser.ParseFile(fileSet, filepath.Join(listed.Dir, name), nil, 0); err != nil {
				t.Fatal(err)
			}
		}
		info := &types.Info{Types: map[ast.Expr]types.TypeAndValue{}}
		_, _ = config.Check(path, fileSet, files, info) // The compiler has accepted the package, so only its cgo files are missing.
		for expression, typed := range info.Types {
			literal, isLiteral := expression.(*ast.CompositeLit)
			if isLiteral && strings.HasPrefix(typed.Type.String(), modulePath+"/internal/network/transport.Method[") {
				fields = append(fields, describeMethod(info, literal, typed.Type.(*types.Named).TypeArgs())...)
			}
		}
	}
	slices.Sort(fields)
	return slices.Compact(fields)
}

func describeMethod(info *types.Info, literal *ast.CompositeLit, messages *types.TypeList) []string {
	for _, element := range literal.Elts {
		if pair := element.(*ast.KeyValueExpr); pair.Key.(*ast.Ident).Name == "Name" && info.Types[pair.Value].Value != nil {
			name := strings.Trim(info.Types[pair.Value].Value.ExactString(), `"`)
			return slices.Concat(describeType(name+" request", messages.At(0), nil), describeType(name+" response", messages.At(1), nil))
		}
	}
	return nil
}

// describeType returns a line for each JSON value in a message. enclosingTypes ends a recursion.
func describeType(path string, current types.Type, enclosingTypes []types.Type) (lines []string) {
	if slices.ContainsFunc(enclosingTypes, func(enclosing types.Type) bool { return types.Identical(enclosing, current) }) {
		return []string{path + " recursive"}
	}
	enclosingTypes = append(slices.Clone(enclosingTypes), current)
	if methods := types.NewMethodSet(types.NewPointer(current)); methods.Lookup(nil, "MarshalJSON") != nil || methods.Lookup(nil, "MarshalText") != nil {
		return []string{path + " custom"}
	}
	switch underlying := current.Underlying().(type) {
	case *types.Basic:
		return []string{path + " " + types.Typ[underlying.Kind()].Name()}
	case *types.Pointer:
		return describeType(path, underlying.Elem(), enclosingTypes)
	case *types.Map:
		return describeType(path+"{}", underlying.Elem(), enclosingTypes)
	case interface{ Elem() types.Type }:
		return describeType(path+"[]", underlying.Elem(), enclosingTypes)
	case *types.Struct:
		for index := range underlying.NumFields() {
			field := underlying.Field(index)
			name, options, _ := strings.Cut(reflect.StructTag(underlying.Tag(index)).Get("json"), ",")
			fieldPath := path + "." + cmp.Or(name, field.Name())
			if field.Embedded() && name == "" {
				fieldPath = path
			} else if name == "-" || !field.Exported() {
				continue
			} else if strings.Contains(options, "omit") {
				fieldPath += "?"
			}
			lines = append(lines, describeType(fieldPath, field.Type(), enclosingTypes)...)
		}
	}
	if len(lines) == 0 {
		return []string{path}
	}
	return lines
}
