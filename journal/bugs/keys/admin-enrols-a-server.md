# An admin's token got a cell's keys

**Found by.** A model-run test of the operator's runbooks, on real processes.

**How it showed.** A backend listed a node under a joined server's name with `PUT /v1/nodes`, and then enrolled under that name with no join token. It was given a signed identity and the cell's secret key.

**Cause.** Enrolment asks for no token if the catalog lists the name, and the API let any admin list one.

**Fix.** The API refuses to list or change a joined server's name, so only an enrolment can. The check is in the routes, since enrolment itself uses the same write.

**Cost.** None. A cluster whose admin tokens may have been misused needs a new cluster key.

**Test.** `ApiTest.anAdminCannotListAServerUnderAJoinedNameAndSoHaveItEnrolled`.
