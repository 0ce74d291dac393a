#!/bin/sh
# Creates the service account. The service is not started or restarted: a new node needs its
# settings first, and an upgrade restarts one node at a time.
set -e
adduser --quiet --system --group --no-create-home --home /var/lib/stillpoint stillpoint
install -d -m 0700 -o stillpoint -g stillpoint /var/lib/stillpoint
install -d -m 0750 -o root -g stillpoint /etc/stillpoint
if [ -d /run/systemd/system ]; then
	systemctl daemon-reload
fi
