# Other users and other commands of one machine

## The default gateway

It served every user of its machine, although the deployment's files have mode 0600. The owner's programs and browser had to keep working unchanged.

| Option | Result |
|---|---|
| A generated token, or a Unix socket | Every documented `curl` and the browser would change |
| The owner of the client's socket, from `/proc/net/tcp` | Works, but reads a line for every socket of the machine at each connection |
| The same from `sock_diag` | One lookup. Taken, with the table as the fallback for kernels and sandboxes that lack it |

Two details decide safety. A closed socket can be reported as root's, so a socket without an inode has no user. And the lookup falls back to a listener on the client's port, so the remote port is compared.
Root is not exempt, since a proxy that runs as root would expose the data to everybody.

## Commands during a replacement

The report was that `declare` fails while `replace-station` waits. On 0.5.0 it does not: three declarations succeeded in under 0.1 s each, because `declare` takes no lock.
`retire` failed with "another command is changing", as does every command that opens a session, including `key revoke`, which is as urgent.

`replace-station` now releases the lock during its waits, which only read. A change in that time is like one from another machine, which the procedure already handles.
Two replacements of one machine would share a lease holder, so a second lock excludes them. If another command leaves an unpublished change, the replacement stops and asks for a rerun, because only the start of a session checks such changes.
