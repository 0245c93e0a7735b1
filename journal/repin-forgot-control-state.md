# Repin forgot the hold and the stores' generations

An independent model tester deleted the control topic. After `repin`, a canary raised the feature level despite a hold, and a job whose store had been added twice was refused.

**Cause.** The hold and the history of definitions were in the control topic alone. Three more faults had that cause: a rolled-back store came back with stale content, level 3 fell to 2, and a commit's claim offset was compared with offsets of the new topic. `repin` also took the windows from its own commits, which name no store.

**Fix.** Commits carry the level and the history, and `repin` restores both. It cannot know whether a hold was set, so it holds every level below the latest. The history needs one commit by 0.3.0.

**Cost.** A job whose topics or stores have changed repeats its definitions in each schema.

**Tests.** `Level1RecoveryTest`, and the tests of `DeploymentTest` that lose the control topic.
