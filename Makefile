# Real-process tests start several servers each, so the number of concurrent packages is limited.
GO_TEST = go test -p 4 -timeout 20m
PACKAGES = $(patsubst $(shell go list -m)%,.%,$(shell go list -e ./...))
# These start no server processes.
UNIT_PACKAGES = ./internal/tooling/simulator $(filter-out ./internal/tooling/%,$(filter ./internal/%,$(PACKAGES)))
SIMULATOR_SEEDS ?= 100000
NODE_SIMULATION = go test -tags nodesim -ldflags=-checklinkname=0 ./internal/tooling/nodesim
NODE_SEEDS ?= 1000
FUZZ_TIME ?= 10s
SOAK_DURATION ?= 1h
VERSION ?= 0.3.1
NFPM = go run github.com/goreleaser/nfpm/v2/cmd/nfpm@v2.48.0

.PHONY: build test test-unit test-fault-points test-nodesim test-mutation test-processes test-race test-race-all test-external \
	test-faults test-faults-large test-faults-isolated lint lint-vet lint-vet-tags lint-golangci simulate simulate-nodes fuzz soak bench bench-peers plots release clean

build:
	CGO_ENABLED=0 go build -o bin/stillpoint ./cmd/stillpoint

# Needs only Go. Each target that .ci/run uses has one command, so that `make --keep-going` skips none after a failure.
test: test-unit test-fault-points test-nodesim test-mutation test-processes

test-unit:
	$(GO_TEST) $(UNIT_PACKAGES)

test-fault-points:
	$(GO_TEST) -tags faults $$(dirname $$(grep -rl --include='*_test.go' '^//go:build faults' .) | sort -u)

test-nodesim:
	$(NODE_SIMULATION) -run 'TestScenarios|TestTimeline|TestKnownIssue'

# It keeps every core busy with builds and simulations, so it yields to the tests beside it.
test-mutation:
	nice $(GO_TEST) ./test/mutation

# The longest packages start first.
test-processes:
	$(GO_TEST) ./test/membership ./test/formats ./test/promises ./test/restore ./test/snapshot \
		$(filter-out $(UNIT_PACKAGES) ./test/mutation,$(PACKAGES))

test-race:
	CGO_ENABLED=1 GOFLAGS=-race $(GO_TEST) -p 16 ./internal/network/... ./internal/replication/... ./internal/shard/... ./internal/server/... \
		./internal/storage/... ./internal/repository/... ./internal/cluster/... ./internal/backup/...

# GOFLAGS also reaches the build of the servers. A race in a server's log fails its test.
test-race-all:
	CGO_ENABLED=1 GOFLAGS=-race go test -p 2 -parallel 4 -timeout 60m $$(go list ./internal/... | grep -v /simulator) \
		./test/commands ./test/faults ./test/membership ./test/restore ./test/snapshot ./test/transactions

# Runs the tests that need other programs. CONTRIBUTING.md lists the programs.
test-external:
	files=$$(grep -rl --include='*_test.go' '^//go:build.*external' .) && \
		$(GO_TEST) -tags external -run "^($$(grep -hoE '^func Test[A-Za-z0-9_]+' $$files | cut -c6- | paste -sd '|' -))\$$" \
		$$(dirname $$files | sort -u)

# Runs the black-box check with the commit schedule of 16 or more nodes, and with power losses and partitions,
# which also hit a restore, a recovery and a start from copies. Needs root.
test-faults: test-faults-large test-faults-isolated

test-faults-large:
	$(GO_TEST) ./test/promises -run ForClients -nodes 16 -shards 64

test-faults-isolated:
	$(GO_TEST) ./test/promises -run Combinations -isolate -faults partition,power-loss,power-loss-all \
		-transitions restore,recover,fork,recover-power-loss,recover-partition

lint: lint-vet lint-vet-tags lint-golangci

lint-vet:
	go vet ./...

lint-vet-tags:
	go vet -tags external,faults,nobarrier,nodesim ./...

# A cache that is shared with a deleted checkout reports issues that //nolint suppresses.
lint-golangci:
	GOLANGCI_LINT_CACHE="$(CURDIR)/.tools/golangci-lint" golangci-lint run

simulate:
	go test ./internal/tooling/simulator -run TestPromisesHoldUnderFaults -v -timeout 0 -seeds $(SIMULATOR_SEEDS)

simulate-nodes:
	$(NODE_SIMULATION) -run TestRandomActions -timeout 0 -seeds $(NODE_SEEDS) $(NODE_FLAGS)

fuzz:
	grep -rHoE --include='*_test.go' '^func Fuzz[A-Za-z0-9]+' . | while IFS=': ' read -r file _ name; do \
		go test "$$(dirname "$$file")" -run '^$$' -fuzz "^$$name$$" -fuzztime $(FUZZ_TIME) || exit 1; \
	done

soak:
	go test ./test/faults -v -timeout 0 -seed 0 -duration $(SOAK_DURATION)

bench:
	go run ./benchmarks '^(windows|payments|workloads|failures)/'

# Needs valkey-server, valkey-cli, etcd, and PostgreSQL's postgres, initdb and pg_basebackup on PATH.
bench-peers:
	go run ./benchmarks '^peers/'

plots:
	go run ./benchmarks -repeats 1 '^plots/'

release:
	mkdir -p dist
	for architecture in amd64 arm64; do \
		CGO_ENABLED=0 GOOS=linux GOARCH=$$architecture go build -trimpath -ldflags '-s -w -X main.version=$(VERSION)' \
			-o dist/stillpoint-linux-$$architecture ./cmd/stillpoint && \
		ARCHITECTURE=$$architecture VERSION=$(VERSION) $(NFPM) package -f packaging/nfpm.yaml -p deb -t dist || exit 1; \
	done
	cd dist && sha256sum stillpoint* > SHA256SUMS

clean:
	rm -rf bin dist
