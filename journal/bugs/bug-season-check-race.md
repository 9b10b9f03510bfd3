# The season's check failed now and then

**Found by** a run of `.ci/run`: an exhibit from the archive was refused, because no summary confirmed the last of three declarations.

**Cause.** The check started the gateway, and then declared the sensors. Its history has no later seal, so it needed the gateway's first pass to end
after the declarations, which nothing ensures. In that run the last checkpoint preceded the third declaration.

**Fix.** The gateway starts after the declarations. All comparisons are unchanged.

**Still open.** The gateway takes no checkpoint for a new record alone, so such an exhibit is refused until the cell's next seal.
