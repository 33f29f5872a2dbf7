# A resume failed if another finished during its upload

Two commands resumed the same try at once. If one committed while the other still uploaded, the node refused that upload as already published, and the command said that its outcome was unknown.
No row was stored twice. The command now asks for the commit's outcome, as it does when the other wins a moment later.
