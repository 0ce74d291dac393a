#!/bin/sh
# Stops the service on removal, but not on an upgrade. Data, keys and the account stay.
set -e
if [ "$1" = remove ] && [ -d /run/systemd/system ]; then
	systemctl disable --now stillpoint
fi
