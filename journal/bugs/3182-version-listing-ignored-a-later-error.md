# A version listing ignored an error on a later page

**Found by** a comparison of the driver of 0.3.1 with Amazon's guidance, and a mock server.

**Symptom.** `ListHidden` returned part of the names without an error.

**Cause.** `InvalidArgument` and three other codes were taken for a server without versioning, on any page.

**Fix.** Only the first page can mean that. `TestListHiddenReportsAnErrorOfALaterPage` covers it.
