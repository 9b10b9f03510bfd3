# Provisioning: what is stored, and crash safety

## Sensor state is derived, not stored

A sensor's state holds two chains for each of 7 slots, and positioning a time chain at the present
takes several hundred hashes. Writing it at `init` was estimated, not built: for 1,000,000 sensors it
is over a gigabyte of secrets and minutes of CPU. Worse, a state that waits a year on the operator's
disk can witness for that whole year.

So `init` stores one authority key. Slot secrets derive from it, sensor keys from those, and a state
is issued when a device is flashed or first simulated, with its time chains at that moment. Adding a
sensor distributes no station key. The cost is that the authority key yields every sensor's keys. It
has its own directory so that it can be offline, and a fingerprint in `deployment.toml`: before that
check, another deployment's key would have been accepted and produced keys that verify nothing.

A slot secret also depends on its holder's signing root. With only (cell, slot, generation), a
replacement that was prepared and abandoned would share its secret with the next one.

## A killed command changes no issued key

| Option | Result |
|---|---|
| Store a seed first and derive everything again on a rerun | Rejected: the seed yields every station's first signing key, which defeats forward security if a crash leaves it behind |
| Build in a sibling directory and rename it | Rejected: fails for a mount point or the working directory, and does not cover later changes |
| Stage inside the deployment, commit by one rename, then move the files into place | Chosen, for `init` and all later changes |

Changes are committed locally before they are published. In the other order, a crash would lose the
keys of a published station, or give one sensor number, and so one set of keys, to two devices.

The local registry began as a directory with one file per change, which needs no lock. It became one
append-only file, because `verify --records` and people want a single file to hand over.

## Addresses

Tests start many deployments at once, and a port that is free at `init` may be taken by `up`. On Linux
each batch of stations gets a random address in 127.0.0.0/8 with fixed ports. The gateway stays on
127.0.0.1, which proxy exclusions and browsers know, so its port is leased by a symbolic link to the
deployment; the lease ends when that directory is removed. Systems with only 127.0.0.1 lease all
ports that way. That path has a unit test but has not run on macOS.

## Provisioning and replacement times before release 0.3

All on one 32-core AMD EPYC virtual machine that other work was loading at the same time.

| Task | Result | Method |
|---|---|---|
| `init`, 300 stations and a 40,000-row table | 1.2 to 1.5 s | Three runs, release build |
| `init --stations 1000 --sensors 1000000` | 6.7 to 8.5 s, 1.05 GB of memory, 1.1 GB on disk | Three runs, release build |
| Replacing all 7 stations of a cell in turn | 5 s for the first and 112 to 115 s for each later one, nearly all of it waiting. All 80,636 readings were acked and verified, and no verified row changed | One run, development build: 950 sensors at 10 s, 2% radio loss, `--seal-interval 1m`; two stations killed first and one declared; `query --all` compared after each step and with the fleet's history |
